//! The file of a whole import, less what this cluster has had of it or has given up.

use std::fs::File;
use std::io::{BufReader, Seek};
use std::path::Path;

use anyhow::{Context, Result};
use roost_config::{ClusterConfig, ImportedFile, Restore};
use roost_core::ids::ClusterId;
use roost_core::owner::backup::{FileId, WorkFilter};
use roost_core::time::Timestamp;
use roost_node::admin::backup::Record;
use xxhash_rust::xxh3::xxh3_64;

use super::Args;
use super::filling::Filling;
use super::shutting::{self, Tenants};
use crate::backup::contents::Contents;
use crate::backup::format::{Header, Reader};
use crate::backup::put_back::Timers;
use crate::backup::{is_pipe, open_input};
use crate::output::cannot_use_temp_dir;

pub struct Source {
    pub header: Header,
    input: File,
    pub filling: Option<Filling>,
    pub contents: Contents,
    keeps_timers: bool,
}

/// What a run has to do.
pub struct Job {
    /// With the tenants that get objects.
    pub file: ImportedFile,
    /// With those that get none too.
    pub tenants: Tenants,
    /// An earlier run has found the cluster fresh, and has not ended.
    pub is_under_way: bool,
    /// An earlier run has brought all its objects, so only tenants or apps can be left.
    pub has_objects_in: bool,
}

impl Source {
    pub fn open(args: &Args) -> Result<Self> {
        let (mut header, input, mut contents) = open_checked(&args.file)
            .with_context(|| format!("cannot import {}", args.file.display()))?;
        let timers = args.options.timers;
        let open_filling = |path: &Path| {
            Filling::open(path, timers, (&header, &input), &mut contents)
                .with_context(|| format!("cannot fill from {}", path.display()))
        };
        let filling = args.fill_from.as_deref().map(open_filling).transpose()?;
        filling.iter().for_each(|it| header.surroundings.fill_from(&it.header.surroundings));
        // Such an app is needed only to read the objects that its tenant has left behind.
        header.apps.retain(|it, app| !app.is_of_removed_tenant || contents.tenants.contains(it));
        Ok(Self { header, input, filling, contents, keeps_timers: timers == Some(Timers::Then) })
    }

    /// The time of the oldest objects.
    pub fn earliest_time(&self) -> Result<Timestamp> {
        let time = self.header.time()?;
        Ok(self.filling.as_ref().map_or(Ok(time), Filling::time)?.min(time))
    }

    /// The file as the cluster's ledger knows it, or will.
    pub fn identify(&self, config: &ClusterConfig, has_all_classes: bool) -> ImportedFile {
        let Self { header, contents, filling, .. } = self;
        let cut = filling.as_ref().map_or(header.cut_id(), |it| it.joint_id(header.cut_id()));
        let suspected = header.suspected_only_class(contents, &config.shapes);
        let file = |id, suspected: Option<&String>| ImportedFile {
            id,
            began: header.began.clone(),
            only_class: header.only_class.as_ref().or(suspected).cloned(),
            tenants: contents.tenants.clone(),
        };
        // Up to release 0.3.0 a file was known by its cut alone, and so are the receipts of its objects.
        // A file of format 1 still is, since the keys of its effects come from that id.
        let goes_by_cut = header.cut.is_none()
            || [suspected, None].into_iter().any(|it| config.has_begun_import(&file(cut, it)));
        let id =
            if goes_by_cut { cut } else { contents.id_within(cut, header.only_class.is_some()) };
        file(id, suspected.filter(|_| !has_all_classes))
    }

    /// Leaves out what earlier commands have settled.
    pub fn narrow(&mut self, config: &ClusterConfig, mut file: ImportedFile) -> Result<Job> {
        let mut tenants = shutting::tenants_of(config, &self.header, &file);
        let has_objects_in = config.has_imported_all_of(file.id);
        if has_objects_in {
            // Files with the same objects, or with none, may have different tenants and apps.
            while config.has_imported_all_of(file.id) {
                file.id = FileId(xxh3_64(&serde_json::to_vec(&(file.id, &tenants))?));
            }
            let awaits = |it: &str| {
                !config.has_ever_shut(it)
                    || config.restore_of(it) == Some(Restore::Empty)
                    || config.is_filling(it, file.id)
            };
            tenants.retain(|it| !file.tenants.contains(it) && awaits(it));
            self.header
                .apps
                .retain(|it, app| !app.is_in(config, it) || config.is_filling(it, file.id));
            (file.tenants, self.contents) = Default::default();
        }
        let is_under_way =
            config.is_importing(file.id) || tenants.iter().any(|it| config.is_filling(it, file.id));
        let is_given_up = |it: &String| is_under_way && config.was_resumed_after(it, file.id);
        let given_up = Tenants::from_iter(tenants.extract_if(.., is_given_up));
        for tenant in &given_up {
            eprintln!(
                "The tenant `{tenant}` has been resumed without the rest of this file, and gets no more."
            );
            self.header.apps.remove(tenant);
        }
        if !given_up.is_disjoint(&file.tenants) {
            file.tenants = &file.tenants - &given_up;
            let mut contents = Contents::default();
            self.as_stored(&file)?.try_for_each(|it| it.map(|record| contents.add(record)))?;
            self.contents = contents;
        }
        Ok(Job { file, tenants, is_under_way, has_objects_in })
    }

    /// As they are to be sent.
    pub fn records(&self, file: &ImportedFile) -> Result<impl Iterator<Item = Result<Record>>> {
        let mut filter = WorkFilter::new(self.keeps_timers);
        let prepare = move |record: Result<Record>| {
            let mut record = record?.coming_from(ClusterId::of(&self.header.cluster));
            if file.only_class.is_some() {
                record.drop_work(&mut filter);
                return Ok(vec![record]);
            }
            Ok(record.with_asks(&self.contents.open_asks))
        };
        Ok(self.as_stored(file)?.map(prepare).flat_map(|pages: Result<Vec<Record>>| match pages {
            Ok(pages) => pages.into_iter().map(Ok).collect(),
            Err(error) => vec![Err(error)],
        }))
    }

    fn as_stored(&self, file: &ImportedFile) -> Result<impl Iterator<Item = Result<Record>>> {
        let earlier = self.filling.as_ref().map(Filling::records).transpose()?;
        let all = Reader::records_of(&self.input)?.chain(earlier.into_iter().flatten());
        let is_wanted = |it: &Record| file.tenants.contains(&it.name.tenant);
        Ok(all.filter(move |it| it.as_ref().map_or(true, is_wanted)))
    }
}

/// A pipe is kept in a temporary file, since an object that is damaged shows only at the end, and no
/// later run would mend it.
pub fn open_checked(path: &Path) -> Result<(Header, File, Contents)> {
    let file = if !is_pipe(path) && path.is_file() {
        File::open(path)?
    } else {
        let (mut pipe, mut file) =
            (open_input(path)?, tempfile::tempfile().with_context(cannot_use_temp_dir)?);
        std::io::copy(&mut pipe, &mut file).with_context(cannot_use_temp_dir)?;
        file.rewind()?;
        file
    };
    let (header, reader) = Reader::begin(BufReader::new(&file))?;
    let contents = reader.verify()?;
    Ok((header, file, contents))
}
