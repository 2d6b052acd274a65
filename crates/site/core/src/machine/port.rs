//! What every part of a machine needs: the time, randomness, its configuration and a way to act.

use std::collections::BTreeSet;

use rand::{CryptoRng, RngCore};

use super::api::{Action, Line, MachineId, Machines};
use super::lateness::Lateness;
use super::messages::ToPartner;
use crate::encoding::encode_secret;
use crate::view::register::Member;
use crate::wire::{MachineMessage, Packet, RecoveryMessage, RunId, ViewMessage};
use crate::{Alarm, AlarmKind, AlarmSubject, Config, MILLISECOND, Micros, NodeId, Now, Output, Side};

const STALL: Micros = 7 * MILLISECOND;
/// A machine that wakes this late was not running, and gets as long again to read what has come.
const OVERSLEPT: Micros = 30 * MILLISECOND;
/// After a pause as long as a call's whole time, a machine takes about as long again to read what piled up.
const PAUSE: Micros = 200 * MILLISECOND;

pub(super) struct Port {
    pub config: Config,
    pub machines: Machines,
    /// Names this life of the process.
    pub run: RunId,
    pub is_expiring: bool,
    pub is_stopping: bool,
    pub is_dismissed: bool,
    /// As [`Company`](crate::Company) has it.
    pub absences: u64,
    /// Where the partner last spoke, since the newest connection may be a copy's.
    pub partners_line: Option<u64>,
    pub now: Now,
    pub out: Vec<Action>,
    /// What it has sent to itself, as one of its own voters.
    pub own_mail: Vec<ViewMessage>,
    pub own_recovery_mail: Vec<RecoveryMessage>,
    pub alarms: BTreeSet<Alarm>,
    /// The earliest time at which some part has asked to run again.
    pub wake: Micros,
    pub lateness: Lateness,
    /// When it last ran later than timers do at the best of times.
    pub stalled_at: Micros,
    /// Until then, another machine's silence may be this one's own.
    drowsy_until: Micros,
    stale_until: Micros,
    rng: Box<dyn CryptoRng + Send>,
}

impl Port {
    pub fn new(config: Config, machines: Machines, mut rng: Box<dyn CryptoRng + Send>, now: Now) -> Self {
        let (out, alarms, lateness) = Default::default();
        Self {
            config,
            machines,
            run: rng.next_u64(),
            own_mail: Vec::new(),
            own_recovery_mail: Vec::new(),
            is_expiring: false,
            is_stopping: false,
            is_dismissed: false,
            absences: 0,
            partners_line: None,
            now,
            out,
            alarms,
            wake: now.micros,
            lateness,
            stalled_at: 0,
            drowsy_until: 0,
            stale_until: 0,
            rng,
        }
    }

    pub fn set_time(&mut self, now: Now) {
        if now.micros > self.wake.saturating_add(STALL) {
            self.stalled_at = now.micros;
        }
        if now.micros > self.wake.saturating_add(OVERSLEPT) {
            self.drowsy_until = now.micros + OVERSLEPT;
        }
        if now.micros > self.wake.saturating_add(PAUSE) {
            self.stale_until = now.micros + PAUSE;
        }
        let ran_at = self.now.micros;
        self.now = Now { micros: self.now.micros.max(now.micros), ..now };
        if now.micros > ran_at {
            self.lateness.on_woken(now.micros, ran_at, self.wake);
        }
    }

    pub fn time(&self) -> Micros {
        self.now.micros
    }

    pub fn has_just_woken(&self) -> bool {
        self.time() < self.stale_until
    }

    pub fn me(&self) -> MachineId {
        MachineId { node: self.config.id, side: self.machines.side }
    }

    pub fn member(&self) -> Member {
        Member { machine: self.me(), run: self.run }
    }

    /// Those that its map gives its node.
    pub fn own_machines(&self) -> Vec<MachineId> {
        let first = MachineId::first(self.config.id);
        [first].into_iter().chain(self.has_partner().then(|| first.partner())).collect()
    }

    pub fn is_paired(&self, node: NodeId) -> bool {
        self.machines.paired.contains(&node)
    }

    /// Whether an operator has said that it will never answer again.
    pub fn is_gone(&self, MachineId { node, side }: MachineId) -> bool {
        let topology = &self.config.topology;
        self.machines.gone.contains(&node)
            || topology.retired.contains(&node)
            || side == Side::Second && topology.removed_standbys.contains(&node)
    }

    pub fn has_partner(&self) -> bool {
        self.is_paired(self.config.id)
    }

    /// Whether the node is no longer this machine's to run.
    pub fn is_shut_out(&self) -> bool {
        self.is_dismissed || self.machines.side == Side::Second && !self.has_partner()
    }

    pub fn random(&mut self) -> u64 {
        self.rng.next_u64()
    }

    /// Whether `at` has come. If not, the machine will be polled then.
    pub fn reached(&mut self, at: Micros) -> bool {
        if self.time() < at {
            self.wake = self.wake.min(at);
        }
        self.time() >= at
    }

    /// As [`reached`](Self::reached), for a deadline that this machine has set another.
    pub fn has_waited_until(&mut self, at: Micros) -> bool {
        self.reached(at.max(self.drowsy_until))
    }

    /// How long to wait for another machine, if `usual` is enough while this one runs on time.
    pub fn patience(&self, usual: Micros) -> Micros {
        usual + self.lateness.allowance()
    }

    /// The same for a partner whose [pulse](super::health::pulse) does not show it to be busy.
    pub fn partner_patience(&self, usual: Micros) -> Micros {
        usual + self.lateness.like_own_stalls()
    }

    /// Whether a repeating job is due. If so, it next is after `period`.
    pub fn is_due(&mut self, next: &mut Micros, period: Micros) -> bool {
        let due = self.time() >= *next;
        if due {
            *next = self.time() + period;
        }
        self.wake = self.wake.min(*next);
        due
    }

    pub fn send(&mut self, to: MachineId, line: Option<u64>, message: MachineMessage) {
        self.out.push(Action::Send { to, line, bytes: Packet::Machine(message).encode() });
    }

    pub fn answer(&mut self, line: Line, message: MachineMessage) {
        self.send(line.machine, Some(line.serial), message);
    }

    pub fn tell_partner(&mut self, line: Option<u64>, message: &ToPartner) {
        self.out.push(Action::ToPartner { line: line.or(self.partners_line), bytes: encode_secret(message) });
    }

    /// To any machine, even its partner or itself.
    pub fn tell_voter(&mut self, to: MachineId, line: Option<u64>, message: ViewMessage) {
        if to == self.me() {
            self.own_mail.push(message);
        } else if to == self.me().partner() {
            self.tell_partner(line, &ToPartner::View(message.into()));
        } else {
            self.send(to, line, MachineMessage::View(message.into()));
        }
    }

    pub fn set_alarm(&mut self, kind: AlarmKind, raised: bool) {
        let alarm = Alarm { kind, about: AlarmSubject::Node(self.config.id) };
        if if raised { self.alarms.insert(alarm) } else { self.alarms.remove(&alarm) } {
            self.out.push(Action::Node(Output::Alarm(alarm, raised)));
        }
    }
}
