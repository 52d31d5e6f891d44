//! What a node is told rather than what it stores: its settings, its identity and its
//! configuration.
//!
//! All of it lies in the node's folder, outside `data_dir`, so a node whose data is lost still
//! knows who it is. The folder names nothing outside itself, and can be copied to any machine.

mod apps;
mod authority;
mod backup;
mod class_names;
mod cluster;
mod cluster_settings;
pub mod files;
mod folder;
mod format;
mod imports;
mod key_set;
mod layout;
mod old_shapes;
mod outdated;
mod past_spans;
mod proposals;
mod proxies;
mod removed_tenants;
mod restores;
mod settings;
mod share;
mod tenant_setup;
mod threads;
mod tickets;
mod tls;
mod token_key;
mod token_source;

pub use apps::{AppChange, Author, Bundle, Deploy, FileHash, TenantApp, Trial};
pub use authority::{Authority, Identity, expiry_of};
pub use backup::{BackupChange, BackupPlan, BackupRun, OtherStore};
pub use class_names::{Claim, ClassNames};
pub use cluster::{
    Addresses, ClusterConfig, ConfigChange, ConfigVersion, DEFAULT_AUDIENCE, DEFAULT_TENANT, Mode,
    Quota, SYSTEM_TENANT, TokenKey,
};
pub use cluster_settings::{ClusterSettings, OwnSettings, Setting};
pub use folder::{CONFIG_FILE, FAULTS_FILE, NodeFolder};
pub use imports::{ImportOutcome, ImportedFile};
pub use key_set::{KeySet, PublishedKeys};
pub use layout::{HostKey, Layout};
pub use past_spans::{PastSpans, ReleaseSpans, RunningSpans};
pub use proxies::TrustedProxies;
pub use restores::Restore;
pub use settings::{Https, SETTINGS_FILE, Settings};
pub use share::Share;
pub use tenant_setup::{Missing, OWN_CLASSES, TenantSetup};
pub use threads::{MAX_CLIENT_THREADS, Threads};
pub use tls::Tls;
pub use token_key::{check_new_key, names_of, public_key};
pub use token_source::TokenSource;
