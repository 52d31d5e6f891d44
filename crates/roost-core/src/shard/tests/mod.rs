mod catch_up;
mod chaos;
mod failover;
mod health;
mod membership;
mod recovery;
mod replication;
mod rig;
