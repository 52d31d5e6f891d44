//! A partial export has each of the survivors' objects once, whenever the other metro was lost.

use roost_core::ids::{NodeId, ObjectKey};
use roost_core::owner::FailedOrder;
use roost_core::owner::backup::Doubt;
use roost_sim::diarist::Note;
use roost_sim::{Seed, Sim, Task, diarist_key, metros, ms, object_key, secs};
use serde_json::json;

use crate::failed_work::{self, failed};
use crate::raw::{read, write};

fn london(sim: &Sim) -> Vec<NodeId> {
    sim.nodes().skip(5).collect()
}

fn restored_in_new_york(sim: Sim, backup: &roost_sim::Backup) -> Sim {
    let mut sim = sim.into_successor(&metros(&[5]), secs(1));
    sim.import(backup);
    sim
}

/// Registers cross the ocean in both directions while it is cut, one way and then both.
#[test]
fn an_object_that_was_moving_is_exported_once_or_was_in_the_lost_metro() {
    let mut stranded = 0;
    for seed in 0..6 {
        let mut sim = Sim::new(Seed(seed));
        let (nyc, lon) = (sim.node("nyc1"), sim.node("lon1"));
        let key = |number| object_key("register", &format!("r{number}"));
        let registers: Vec<ObjectKey> = (0..40).map(key).collect();
        for register in &registers {
            write(&mut sim, nyc, register, "put", json!({"value": 1}));
        }
        let (far, near) = (london(&sim), sim.others(&london(&sim)));
        for (number, register) in registers.iter().enumerate() {
            sim.begin_move(nyc, register, sim.site("lon2"));
            if let Some(earlier) = number.checked_sub(15).filter(|it| it % 2 == 0) {
                sim.begin_move(lon, &registers[earlier], sim.site("nyc3"));
            }
            sim.run_for(ms(15));
        }
        sim.cut_one_way(&far, &near);
        sim.run_for(ms(20 * seed));
        far.iter().for_each(|&id| sim.crash(id));
        sim.run_for(secs(8));

        let backup = sim.export_partial();
        let is_stranded = |it: &&Doubt| matches!(it, Doubt::Stranded(_) | Doubt::LostInMove(_));
        stranded += backup.doubts.iter().filter(is_stranded).count();
        for register in registers.iter().filter(|it| sim.owner(it).is_some()) {
            assert!(backup.objects.contains_key(register), "{register:?} serves, and is left out");
        }
        let mut sim = restored_in_new_york(sim, &backup);
        for register in backup.objects.keys() {
            assert_eq!(read(&mut sim, nyc, register, "get", json!({})), 1);
        }
    }
    assert!(stranded > 0, "no move was caught on its way");
}

#[test]
fn messages_to_the_lost_metro_are_delivered_once_after_the_restore() {
    let mut sim = Sim::new(Seed(7));
    let (nyc, sender, receiver) = (sim.node("nyc1"), "ann@nyc1", "bob@lon1");
    let send = |sim: &mut Sim| send(sim, nyc, sender, receiver);
    send(&mut sim);
    sim.run_for(secs(1));
    london(&sim).into_iter().for_each(|id| sim.crash(id));
    (0..3).for_each(|_| send(&mut sim));
    sim.run_for(secs(3));

    let backup = sim.export_partial();
    assert_eq!(Vec::from_iter(backup.objects.keys()), [&diarist_key(sender)]);
    let mut sim = restored_in_new_york(sim, &backup);
    sim.run_for(secs(10));
    let diary = sim.diary(nyc, receiver).unwrap();
    assert_eq!(diary.iter().filter(|it| matches!(it, Note::Received { .. })).count(), 3);
}

fn send(sim: &mut Sim, gateway: NodeId, sender: &str, receiver: &str) {
    let task = sim.begin_task(gateway, sender, Task::Send { to: receiver.to_owned() });
    assert!(sim.wait_for(task).unwrap().answer.is_ok());
}

/// How many messages the diarist has once London is lost, and the rest is restored.
fn received_after_a_restore(mut sim: Sim, receiver: &str) -> usize {
    london(&sim).into_iter().for_each(|id| sim.crash(id));
    sim.run_for(secs(8));
    let (nyc, backup) = (sim.node("nyc1"), sim.export_partial());
    let mut sim = restored_in_new_york(sim, &backup);
    sim.run_for(secs(10));
    let diary = sim.diary(nyc, receiver).unwrap();
    diary.iter().filter(|it| matches!(it, Note::Received { .. })).count()
}

/// No byte of it has left the metro.
#[test]
fn assumed_a_message_that_never_left_the_lost_metro_is_lost_with_it() {
    let mut sim = Sim::new(Seed(7));
    let (lon, far) = (sim.node("lon1"), london(&sim));
    send(&mut sim, lon, "bob@lon1", "ann@nyc1");
    sim.run_for(secs(1));
    sim.isolate(&far);
    send(&mut sim, lon, "bob@lon1", "ann@nyc1");
    assert_eq!(received_after_a_restore(sim, "ann@nyc1"), 1);
}

/// London delivers it and sends its receiver on, but is lost before the sender hears of that.
#[test]
fn a_message_whose_receiver_has_left_the_lost_metro_is_delivered_once() {
    let kept = [40, 80, 120, 160].map(ms).map(lose_the_acknowledgements_after);
    assert!(kept.contains(&1), "no message was in doubt");
}

/// Returns how many messages the restore keeps as failed work.
fn lose_the_acknowledgements_after(delay: std::time::Duration) -> usize {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5, 5, 5]), 1);
    let [near, lost, far] = [0, 5, 10].map(|first| Vec::from_iter(sim.nodes().skip(first).take(5)));
    let (sender, receiver) = ("ann@nyc1", "bob@lon1");
    send(&mut sim, near[0], sender, receiver);
    sim.run_for(secs(2));
    send(&mut sim, near[0], sender, receiver);
    sim.run_for(delay);
    sim.bar_relays();
    sim.cut_one_way(&lost, &near);
    sim.run_for(secs(1));
    let order = sim.begin_move(lost[0], &diarist_key(receiver), sim.site_of(far[0]));
    assert!(sim.wait_for(order).unwrap().answer.is_ok());
    lost.iter().for_each(|&id| sim.crash(id));
    sim.run_for(secs(8));

    let backup = sim.export_partial();
    let is_named = backup.doubts.iter().any(|it| matches!(it, Doubt::MayRepeat { .. }));
    let mut sim = restored_in_new_york(sim, &backup);
    sim.run_for(secs(10));
    let received = |sim: &mut Sim| {
        let diary = sim.diary(near[0], receiver).unwrap();
        diary.iter().filter(|it| matches!(it, Note::Received { .. })).count()
    };
    assert_eq!(received(&mut sim), 2);
    let kept = failed(&mut sim, &diarist_key(receiver));
    assert_eq!(kept.len(), usize::from(is_named));

    // It holds up no later message, and runs only when an operator says so.
    send(&mut sim, near[0], sender, receiver);
    sim.run_for(secs(700));
    assert_eq!(received(&mut sim), 3);
    for work in &kept {
        failed_work::order(&mut sim, &diarist_key(receiver), FailedOrder::Retry(work.number))
            .unwrap();
    }
    sim.run_for(secs(1));
    assert_eq!(received(&mut sim), 3 + kept.len());
    kept.len()
}
