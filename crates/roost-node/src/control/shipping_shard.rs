//! When one led shard's log is shipped, and when it takes a base. The two go on side by side.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use roost_backup::{
    Archive, ErasureFiles, FILE_BYTES, Moment, Patrol, Reader, Scrubber, Shipment, Shipper, Stamp,
    Upkeep,
};
use roost_config::{BackupPlan, ConfigChange};
use roost_core::ids::{LogIndex, ShardId};
use roost_core::io::Input;
use roost_core::owner::backup::{has_received_any, is_confined_away_from, stamp_of_view};
use roost_core::runner::SharedRunner;
use roost_core::shard::Leader;
use tokio::sync::{Mutex, Notify, OnceCell, Semaphore};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::clock;
use crate::control::{Control, backup_progress as progress};

/// At most. With a failover and an upload, the store is then under 10 s behind.
const SHIP_EVERY: Duration = Duration::from_secs(4);
/// A busy shard ships sooner, once it has a full file.
const MEASURE_EVERY: Duration = Duration::from_millis(250);
const RETRY_AFTER: Duration = Duration::from_secs(1);
const COMMIT_POLL: Duration = Duration::from_millis(50);
const COMMIT_POLLS: u32 = 20;
const REVIEW_EVERY: Duration = Duration::from_mins(1);
/// The first shard's leader notes the last whole cut this often, and retention counts back from that.
const LONGEST_BETWEEN_CUTS: Duration = Duration::from_mins(10);
/// After each review. So older files take little of a narrow link, and hold no base up for long.
const LONGEST_PATROL: Duration = Duration::from_secs(5);
const RETRY_BASE_AFTER: Duration = Duration::from_secs(5);
/// Retention needs every store, and a shard's base waits for it. So one that hangs is given up.
const LONGEST_TO_OPEN: Duration = Duration::from_secs(10);
const LONGEST_RETENTION_STEP: Duration = Duration::from_mins(10);
/// A base rests this many times as long as it has worked, so it takes a tenth of a core.
const REST_FACTOR: u32 = 9;
/// A part that takes longer shows a narrow link. A base that can wait then rests for that time too, and
/// so leaves the link to the logs of all nodes.
const QUICK_UPLOAD: Duration = Duration::from_secs(1);
/// Stamps that are further ahead than this were made before the cluster's time was set back.
const MOST_AHEAD: Duration = Duration::from_secs(5);
const LEAST_BETWEEN_RENEWALS: Duration = Duration::from_mins(10);

const CONFINED: &str = "it has an object that is confined away from the store's `--site`";
const DIVERGED: &str = "the store has entries that the shard no longer does";
const HIDDEN: &str = "the store has a later run than the cluster remembers, which hides this one";
const DEPOSED: &str = "it has another leader";

thread_local!(static RENEWED_AT: Cell<Option<Instant>> = const { Cell::new(None) });

/// What a node's shards share that send to one store.
pub struct Destination<'a> {
    node: &'a Control,
    run: u32,
    plan: &'a BackupPlan,
    /// Which of the plan's stores it is.
    other: Option<usize>,
    /// The first shipment opens it, since shards must make their notes even while the store is away.
    archive: OnceCell<Archive>,
    /// The last charter that was seen in the store, and when.
    charter: Mutex<Option<(u64, Instant)>>,
    one_routine_base: Semaphore,
    /// For those that end a gap.
    one_urgent_base: Semaphore,
    cut_noted_at: Cell<Option<Instant>>,
    /// Whether this node has indexed the store's erasures.
    has_indexed: Cell<bool>,
}

impl<'a> Destination<'a> {
    pub fn new(
        node: &'a Control,
        run: u32,
        (plan, other): (&'a BackupPlan, Option<usize>),
    ) -> Self {
        Self {
            node,
            run,
            plan,
            other,
            archive: OnceCell::new(),
            charter: Mutex::default(),
            one_routine_base: Semaphore::new(1),
            one_urgent_base: Semaphore::new(1),
            cut_noted_at: Cell::default(),
            has_indexed: Cell::default(),
        }
    }

    async fn archive(&self) -> Result<&Archive> {
        let connect = || super::shipping::connect(self.node, self.plan, self.other);
        self.archive.get_or_try_init(connect).await
    }

    /// Makes sure that the store is still the backup's, and has the charter that the node has as this
    /// begins. Returns its number.
    async fn prepare(&self) -> Result<u64> {
        let config = self.node.folder().config();
        let archive = self.archive().await?;
        archive.check().await?;
        let (number, mut kept) = (config.charter_number(), self.charter.lock().await);
        if kept.is_none_or(|(last, seen)| last != number || seen.elapsed() > REVIEW_EVERY) {
            archive.keep_charter(&config.charter()).await?;
            *kept = Some((number, Instant::now()));
        }
        Ok(number)
    }

    /// A store lacks the charters that came and went while it was away. If it has none to make this one
    /// from, the present one must do.
    async fn keep_earlier_charter(&self, number: u64) -> Result<u64> {
        let archive = self.archive().await?;
        let stored = archive.charter_up_to(number).await?;
        if stored.as_ref().is_some_and(|it| it.number == number) {
            return Ok(number);
        }
        match stored.and_then(|it| self.node.folder().config().earlier_charter(number, &it)) {
            Some(charter) => archive.keep_charter(&charter).await.map(|()| charter.number),
            None => self.prepare().await,
        }
    }

    /// Takes a step in all the plan's stores as one. A shard may have sent to any of them before.
    async fn in_whole_backup(&self, step: impl AsyncFnOnce(Archive) -> Result<()>) -> Result<()> {
        let mut all = self.archive().await?.clone();
        for other in self.plan.stores().filter(|&other| other != self.other) {
            let open =
                timeout(LONGEST_TO_OPEN, super::shipping::connect(self.node, self.plan, other));
            let silent = || format!("{} does not answer", self.plan.address_of(other));
            all.include(open.await.ok().with_context(silent)??).await?;
        }
        timeout(LONGEST_RETENTION_STEP, step(all)).await.ok().context("a store hangs")?
    }

    async fn begin_another_run(&self, why: &str) {
        let config = self.node.folder().config();
        if config.backup().number == self.run
            && RENEWED_AT.get().is_none_or(|at| at.elapsed() > LEAST_BETWEEN_RENEWALS)
            && let Some(plan) = config.backup().plan
        {
            tracing::warn!(why, "the backup starts a new run");
            let begin = async {
                let last_run =
                    Reader::open(self.archive().await?.clone()).await?.last_run().await?;
                let change = ConfigChange::Backup(config.start_of_run(plan, last_run));
                let proposal = super::ledger::propose(self.node, config.change_count(), change);
                proposal.await.map_err(|problem| anyhow!("{problem}"))
            };
            // Set first, since success ends this task.
            RENEWED_AT.set(Some(Instant::now()));
            if let Err(error) = begin.await {
                tracing::warn!(%error, "the backup cannot start a new run");
                RENEWED_AT.set(None);
            }
        }
    }
}

pub fn runner_of(node: &Control, shard: ShardId) -> Option<SharedRunner> {
    node.with_node(|core| core.runner_of(shard))
}

pub async fn ship_while_leading(to: &Destination<'_>, shard: ShardId) {
    let Some(runner) = runner_of(to.node, shard) else { return };
    let (shipped, chain, is_restorable, was_reviewed, wants_review) = Default::default();
    let noted = RefCell::new(Noted {
        shipper: Shipper::new(shard, to.run, to.plan.sites(), to.other),
        at: Instant::now(),
    });
    let led = LedShard {
        to,
        shard,
        runner,
        noted,
        shipped,
        chain,
        is_restorable,
        was_reviewed,
        wants_review,
    };
    tokio::select! {
        _ = led.ship_log() => {}
        () = led.keep_noting() => {}
        () = led.keep_up() => {}
    }
}

/// The last note that the shard was given.
struct Noted {
    shipper: Shipper,
    at: Instant,
}

struct LedShard<'a> {
    to: &'a Destination<'a>,
    shard: ShardId,
    runner: SharedRunner,
    noted: RefCell<Noted>,
    shipped: Cell<Option<Stamp>>,
    /// Counts the times that the log has begun again, each of which outdates a review.
    chain: Cell<u64>,
    is_restorable: Cell<bool>,
    was_reviewed: Cell<bool>,
    wants_review: Notify,
}

impl LedShard<'_> {
    /// Waits for the end of the shard thread's present step, and holds up its next.
    fn with_log<T>(&self, read: impl FnOnce(&mut Leader<'_>) -> T) -> Option<T> {
        self.runner.lock().with_log(self.shard, read)
    }

    /// Ends once the node no longer leads the shard.
    async fn ship_log(&self) -> Option<()> {
        let mut shipper = self.noted.borrow().shipper.clone();
        loop {
            // Shards that began together drift apart.
            let due = Instant::now() + SHIP_EVERY.mul_f64(1.0 - fastrand::f64() / 4.0);
            let before = self.with_log(|log| log.committed())?;
            self.noted.borrow_mut().shipper = shipper.clone();
            self.note();
            for _ in 0..COMMIT_POLLS {
                sleep(COMMIT_POLL).await;
                if self.bytes_after(before)? > 0 {
                    break;
                }
            }
            let outcome = self.ship_once(&mut shipper).await;
            self.with_log(|_| ())?;
            progress::note_log(self.shard, outcome.as_ref().err().map(|why| format!("{why:#}")));
            let (Ok(()), Some(shipped)) = (outcome, shipper.shipped()) else {
                sleep(RETRY_AFTER).await;
                continue;
            };
            while Instant::now() < due && self.bytes_after(shipped.index)? < FILE_BYTES as u64 {
                sleep(MEASURE_EVERY.min(due - Instant::now())).await;
            }
        }
    }

    fn note(&self) {
        let (node, mut noted) = (self.to.node, self.noted.borrow_mut());
        noted.at = Instant::now();
        let config = node.folder().config();
        let order = noted.shipper.order(config.charter_number(), config.is_in_use(self.shard));
        node.input(Input::Backup(self.shard, order));
    }

    /// Notes tell which charter each entry was made under, so they go on while a shipment is held up.
    async fn keep_noting(&self) {
        let mut configs = self.to.node.folder().configs();
        // Later than the next shipment's own note, unless that is held up.
        let due = || self.noted.borrow().at + SHIP_EVERY + MEASURE_EVERY;
        loop {
            let changes = configs.borrow_and_update().change_count();
            let change = configs.wait_for(|config| config.change_count() != changes);
            if timeout_at(due(), change).await.is_ok() || due() <= Instant::now() {
                self.note();
            }
        }
    }

    fn bytes_after(&self, index: LogIndex) -> Option<u64> {
        self.with_log(|log| log.committed_bytes_after(index))
    }

    async fn ship_once(&self, shipper: &mut Shipper) -> Result<()> {
        let archive = self.to.archive().await?;
        let tail = self.with_log(|log| shipper.take(log)).context(DEPOSED)?;
        let charter = self.to.prepare().await?;
        let keep_earlier = async |number| self.to.keep_earlier_charter(number).await;
        let shipment = shipper.ship(archive, &tail, charter, keep_earlier).await?;
        if matches!(shipment, Shipment::Began { .. } | Shipment::Confined) {
            self.chain.update(|count| count + 1);
            self.is_restorable.set(false);
            self.shipped.set(None);
        }
        match shipment {
            Shipment::OtherRun => return Ok(()),
            Shipment::Diverged => {
                self.to.begin_another_run(DIVERGED).await;
                bail!(DIVERGED)
            }
            Shipment::Confined => bail!(CONFINED),
            Shipment::Began { after_gap: true } => progress::note_gap(self.shard),
            Shipment::Began { after_gap: false } | Shipment::Continued => {}
        }
        if self.shipped.replace(Some(tail.committed.stamp)).is_none() {
            self.wants_review.notify_one();
        }
        self.note_progress();
        // Stamps never fall within a run, so only a new one can make them tell the time again.
        if Moment(tail.committed.stamp.micros).since(clock::cluster().into()) > MOST_AHEAD {
            self.to.begin_another_run("the time has been set back").await;
        }
        Ok(())
    }

    fn note_progress(&self) {
        if let Some(shipped) = self.shipped.get().filter(|_| self.is_restorable.get()) {
            progress::note_restorable(self.shard, Moment(shipped.micros));
        }
    }

    async fn keep_up(&self) {
        let (mut pruned, mut pause, mut scrubber) = (None, REVIEW_EVERY, Scrubber::default());
        let mut patrol = Patrol::default();
        loop {
            _ = timeout(pause, self.wants_review.notified()).await;
            let Some(shipped) = self.shipped.get() else { continue };
            let mut outcome = self.review(shipped, &mut pruned, &mut scrubber).await;
            pause = if outcome.is_ok() { REVIEW_EVERY } else { RETRY_BASE_AFTER };
            pause = pause.min(self.to.plan.keep / 2);
            if outcome.is_ok() {
                outcome = self.read_older_files(&mut patrol, Moment(shipped.micros)).await;
            }
            progress::note_upkeep(self.shard, outcome.err().map(|why| format!("{why:#}")));
        }
    }

    async fn read_older_files(&self, patrol: &mut Patrol, now: Moment) -> Result<()> {
        let (archive, began) = (self.to.archive().await?, Instant::now());
        let is_over = || began.elapsed() > LONGEST_PATROL;
        let on_damage = |file: &str| progress::note_old_damage(self.shard, file);
        let round = patrol.go_on((archive, self.shard), now, is_over, on_damage);
        round.await.context("cannot check its older files")
    }

    async fn review(
        &self,
        shipped: Stamp,
        pruned: &mut Option<Stamp>,
        scrubber: &mut Scrubber,
    ) -> Result<()> {
        let (archive, plan, chain) = (self.to.archive().await?, self.to.plan, self.chain.get());
        let found_whole = || {
            self.is_restorable.set(self.chain.get() == chain);
            self.note_progress();
        };
        let upkeep = Upkeep::review(archive, self.shard, shipped, plan.keep, scrubber).await?;
        if upkeep.has_later_run {
            self.to.begin_another_run(HIDDEN).await;
            bail!(HIDDEN);
        }
        let is_first = !self.was_reviewed.replace(true);
        let config = self.to.node.folder().config();
        let should_be_whole =
            upkeep.base_charter.is_some_and(|it| !config.stores_changed_since(it));
        if upkeep.is_restorable {
            found_whole();
        } else if self.is_restorable.replace(false) || should_be_whole && is_first && chain == 0 {
            progress::note_gap(self.shard);
        }
        // First, since it may make room for the base. But a store that refuses deletes still gets that.
        let mut pruning = Ok(());
        if let Some(kept) = upkeep.keeps_from.filter(|_| upkeep.keeps_from > *pruned) {
            let prune = self.to.in_whole_backup(async |all| all.prune(self.shard, kept).await);
            pruning = prune.await.map(|()| *pruned = Some(kept));
        }
        if upkeep.wants_base {
            self.take_base().await.context("cannot write a base")?;
            if upkeep.base_charter.is_none() && config.joined_during_backup(self.shard) {
                progress::note_gap(self.shard);
            }
            found_whole();
        }
        let is_due = |at: Instant| at.elapsed() > LONGEST_BETWEEN_CUTS.min(plan.keep / 4);
        if self.shard == ShardId(0) && self.to.cut_noted_at.get().is_none_or(is_due) {
            self.to.cut_noted_at.set(Some(Instant::now()));
            let lately = Moment(shipped.micros).minus(REVIEW_EVERY);
            let note =
                self.to.in_whole_backup(async |all| all.note_last_cut(self.to.run, lately).await);
            pruning = pruning.and(note.await);
        }
        let renewal = async {
            archive.renew_if_due(clock::cluster().into(), plan.keep, || config.charter()).await?;
            // The command of 0.4.0 wrote no index of its erasures.
            if !self.to.has_indexed.get() {
                archive.add_erasures(ErasureFiles(Vec::new())).await?;
                self.to.has_indexed.set(true);
            }
            anyhow::Ok(())
        };
        let renewal = renewal.await.context("cannot renew its long-lived files");
        pruning.context("cannot delete old files").and(renewal)
    }

    async fn until_base_is_urgent(&self) {
        while self.is_restorable.get() {
            sleep(MEASURE_EVERY).await;
        }
    }

    async fn take_base(&self) -> Result<()> {
        let _turn = tokio::select! {
            biased;
            () = self.until_base_is_urgent() => self.to.one_urgent_base.acquire().await?,
            turn = self.to.one_routine_base.acquire() => turn?,
        };
        let view = self.with_log(|log| log.committed_view()).context(DEPOSED)?;
        let site = self.to.plan.sites().site_of(self.to.other);
        ensure!(!is_confined_away_from(&view, site), CONFINED);
        ensure!(stamp_of_view(&view).run == self.to.run, "the backup has changed");
        // A reader takes the base of a shard that is not yet in use as proof that it had always been empty.
        let is_in_use = self.to.node.folder().config().is_in_use(self.shard);
        ensure!(is_in_use || !has_received_any(&view), "its node's configuration is behind");
        let charter = self.to.prepare().await?;
        let worked_until = Cell::new(clock::thread_time());
        let rested_until = Cell::new(Instant::now());
        let rest = || async {
            let held_up = rested_until.get().elapsed().saturating_sub(QUICK_UPLOAD);
            sleep((clock::thread_time() - worked_until.get()) * REST_FACTOR).await;
            if !held_up.is_zero() {
                _ = timeout(held_up * REST_FACTOR, self.until_base_is_urgent()).await;
            }
            worked_until.set(clock::thread_time());
            rested_until.set(Instant::now());
        };
        // The view keeps the node from freeing old rows. An upload that hangs times out, and so drops it.
        self.to.archive().await?.write_base(self.shard, view, charter, rest).await
    }
}
