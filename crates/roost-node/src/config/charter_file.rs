//! `charter.json`: a whole configuration, and after it the news of later changes, each as one JSON value.
//!
//! The whole grows with the square of the sites, so a change is appended. A power cut can tear only the
//! last piece of news, on which nothing has acted yet. Fences, waivers and landmarks always replace the
//! file, since no peer may be able to tell them again.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde_json::Deserializer;
use serde_json::value::RawValue;

use super::cluster::FORMAT;
use super::{ClusterConfig, files};

/// Each piece of news has disk blocks of its own, so a write that is torn damages nothing earlier.
const BLOCK_BYTES: usize = 4096;
/// The news may grow to this part of the whole. That bounds what a start must replay.
const NEWS_PART: u64 = 8;

pub(super) struct CharterFile {
    path: PathBuf,
    /// `None` until this process has replaced the file, which may be torn or shared with other nodes.
    end: Option<End>,
}

struct End {
    inode: u64,
    length: u64,
    longest: u64,
}

impl CharterFile {
    pub fn at(path: PathBuf) -> Self {
        Self { path, end: None }
    }

    /// The file must hold `old`. Returns how many bytes it has written.
    pub fn update(&mut self, old: &ClusterConfig, new: &ClusterConfig) -> Result<usize> {
        // The last release reads no news here.
        let may_append = old.map.wire_6_in_force() && new.has_only_changes_beyond(old);
        let news = may_append.then(|| new.news_since(old.config_version())).flatten();
        news.and_then(|news| self.append(news.into())).map_or_else(|| self.replace(new), Ok)
    }

    pub fn replace(&mut self, config: &ClusterConfig) -> Result<usize> {
        self.end = None;
        let whole = in_whole_blocks(serde_json::to_vec(config)?);
        files::write(&self.path, &whole)?;
        let (inode, length) = (fs::metadata(&self.path)?.ino(), whole.len() as u64);
        self.end = Some(End { inode, length, longest: length + length / NEWS_PART });
        Ok(whole.len())
    }

    /// `None` if the file must be replaced instead.
    fn append(&mut self, news: Vec<u8>) -> Option<usize> {
        let (end, news) = (self.end.take()?, in_whole_blocks(news));
        let length = Some(end.length + news.len() as u64).filter(|&it| it <= end.longest)?;
        let file = File::options().write(true).open(&self.path).ok()?;
        // An operator may have put another file there, or have copied this one by a link.
        let is_own =
            |it: &fs::Metadata| (it.ino(), it.len(), it.nlink()) == (end.inode, end.length, 1);
        file.metadata().ok().filter(is_own)?;
        file.write_all_at(&news, end.length).and_then(|()| file.sync_data()).ok()?;
        self.end = Some(End { length, ..end });
        Some(news.len())
    }
}

fn in_whole_blocks(mut line: Vec<u8>) -> Vec<u8> {
    line.resize((line.len() + 1).next_multiple_of(BLOCK_BYTES) - 1, b' ');
    line.push(b'\n');
    line
}

impl ClusterConfig {
    pub fn load(path: &Path) -> Result<Self> {
        #[derive(Deserialize)]
        struct Header {
            format: u16,
        }

        let shown = path.display();
        let bytes = fs::read(path).with_context(|| format!("cannot read {shown}"))?;
        let (text, _, is_malformed) = encoding_rs::UTF_8.decode(&bytes);
        let damaged = || format!("{shown} is damaged; copy another node's");
        let is_text = |it: &&str| !(is_malformed && it.contains(char::REPLACEMENT_CHARACTER));

        let mut values = Deserializer::from_str(&text).into_iter();
        let Header { format } = values.next().with_context(damaged)?.with_context(damaged)?;
        ensure!(
            (1..=FORMAT).contains(&format),
            "{shown} has format {format}, and this release knows 1 to {FORMAT}"
        );
        let (whole, later) = text.split_at(values.byte_offset());
        ensure!(is_text(&whole), "{shown} is not UTF-8 text; save it as UTF-8");
        let mut config = serde_json::from_str::<Self>(whole).with_context(damaged)?.in_own_format();

        let mut news = Vec::from_iter(later.lines().map(str::trim).filter(|it| !it.is_empty()));
        news.pop_if(|last| !is_text(last) || serde_json::from_str::<&RawValue>(last).is_err());
        ensure!(news.iter().all(is_text), damaged());
        news.iter().try_for_each(|it| config.learn(it.as_bytes())).with_context(damaged)?;
        Ok(config)
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        files::write(path, serde_json::to_vec(self)?)
    }
}

#[cfg(test)]
mod tests {
    use roost_core::cluster::{ClusterMap, MapChange, Topology, TopologySite};
    use roost_core::ids::{NodeId, SiteId};

    use super::*;
    use crate::config::{Addresses, ConfigChange, Mode, Quota};

    struct Kept {
        config: ClusterConfig,
        file: CharterFile,
        _folder: tempfile::TempDir,
    }

    fn site(number: usize) -> TopologySite {
        let (lat, lon) = ((number * 37 % 120) as f64 - 60.0, (number * 101 % 359) as f64 - 179.0);
        TopologySite { name: format!("s{number}"), lat, lon }
    }

    impl Kept {
        fn with_sites(count: usize) -> Self {
            let sites = Vec::from_iter((0..count).map(site));
            let row =
                |from: &TopologySite| sites.iter().map(|to| from.estimate_rtt_ms(to)).collect();
            let map =
                ClusterMap::found(&Topology { rtt_ms: sites.iter().map(row).collect(), sites }, 1);
            let addresses = Addresses { url: "http://a:1".into(), peer: "a:2".into() };
            let config =
                ClusterConfig::found("c".into(), Mode::Production, map, vec![addresses; count]);
            let folder = tempfile::tempdir().unwrap();
            let mut file = CharterFile::at(folder.path().join("charter.json"));
            file.replace(&config).unwrap();
            Self { config, file, _folder: folder }
        }

        fn revise(&mut self, change: impl FnOnce(&mut ClusterConfig) -> Result<()>) -> usize {
            let old = self.config.clone();
            change(&mut self.config).unwrap();
            self.file.update(&old, &self.config).unwrap()
        }

        fn add_tenant(&mut self, name: &str) -> usize {
            let (name, quota) = (name.into(), Quota::default());
            self.revise(|it| it.apply(ConfigChange::SetTenant { name, quota, compiled_in: None }))
        }

        fn add_site(&mut self) -> usize {
            let (count, addresses) =
                (self.config.map.sites.len(), self.config.addresses[0].clone());
            let rtts = (0..count).map(|it| (site(count).estimate_rtt_ms(&site(it)) * 1e3) as u32);
            let changes = [
                ConfigChange::Map(MapChange::AddSite {
                    site: site(count),
                    rtt_micros: rtts.collect(),
                }),
                ConfigChange::AddNode {
                    site: SiteId(count as u16),
                    absent: Vec::new(),
                    addresses,
                    nonce: 0,
                },
                ConfigChange::Map(MapChange::Enlist(NodeId(count as u32))),
            ];
            changes.into_iter().map(|change| self.revise(|it| it.apply(change))).sum()
        }

        fn load(&self) -> Result<ClusterConfig> {
            ClusterConfig::load(&self.file.path)
        }
    }

    #[test]
    fn a_new_site_writes_no_more_than_in_proportion_to_the_sites() {
        for (sites, blocks) in [(120, 3), (240, 3), (480, 3), (1000, 4)] {
            let mut kept = Kept::with_sites(sites);
            assert_eq!(kept.add_site(), blocks * BLOCK_BYTES, "among {sites}");
            assert!(kept.load().unwrap() == kept.config);
        }
    }

    #[test]
    fn replacing_the_file_now_and_then_bounds_both_its_length_and_the_bytes_written() {
        let mut kept = Kept::with_sites(120);
        let length = |kept: &Kept| fs::metadata(&kept.file.path).unwrap().len();
        let (at_first, mut written) = (length(&kept), 0);
        for _ in 0..30 {
            written += kept.add_tenant("shop");
            assert!(length(&kept) < at_first + at_first / 4);
        }
        assert!(written <= 30 * (NEWS_PART as usize + 1) * BLOCK_BYTES, "{written}");
        assert!(kept.load().unwrap() == kept.config);
    }

    #[test]
    fn only_the_last_news_may_be_torn() {
        let mut kept = Kept::with_sites(120);
        kept.add_tenant("first");
        let before = kept.config.clone();
        kept.add_tenant("second");
        let bytes = fs::read(&kept.file.path).unwrap();
        let (earlier, last) = bytes.split_at(bytes.len() - BLOCK_BYTES);
        for torn in [&last[..30], &[0; BLOCK_BYTES], &[&[0xff; 30], &last[30..]].concat()] {
            fs::write(&kept.file.path, [earlier, torn].concat()).unwrap();
            assert!(kept.load().unwrap() == before);
        }
        let mut damaged = bytes.clone();
        damaged[earlier.len() - BLOCK_BYTES] = 0;
        fs::write(&kept.file.path, damaged).unwrap();
        assert!(kept.load().unwrap_err().to_string().contains("is damaged"));
    }

    #[test]
    fn a_fence_is_never_in_the_part_that_may_be_dropped() {
        let mut kept = Kept::with_sites(120);
        kept.revise(|it| it.declare_lost(NodeId(3)));
        let whole: ClusterConfig =
            serde_json::from_slice(&fs::read(&kept.file.path).unwrap()).unwrap();
        assert!(!whole.admits(NodeId(3)));
    }

    #[test]
    fn a_linked_copy_stays_as_it_was() {
        let mut kept = Kept::with_sites(120);
        let (before, copy) = (kept.config.clone(), kept.file.path.with_extension("copy"));
        fs::hard_link(&kept.file.path, &copy).unwrap();
        kept.add_tenant("shop");
        assert!(
            ClusterConfig::load(&copy).unwrap() == before && kept.load().unwrap() == kept.config
        );
    }
}
