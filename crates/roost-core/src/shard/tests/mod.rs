mod catch_up;
mod chaos;
mod failover;
mod membership;
mod recovery;
mod replication;
mod rig;
