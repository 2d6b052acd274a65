"""Real networks on loopback, for the scripts to drive.

shapes        network files
launch        `up` runs one under `keybraid up`, and `deploy` from bundles, as docs/deploy.md says
net           a running network: its applications, and the operator's commands
machine       one of its processes: its folder, faults and metrics
client        a plain blocking ETSI 014 client
load          calls in the background, or on a schedule
backlogs      keys that nobody collects
stalls        when the host takes a core
lines         slow, long or cut lines between machines
operators     several operators, their approvals and their ways to the nodes
devices       mock link devices
certificates  outside CAs
hsm           a PKCS#11 token
gateways      two networks, joined
tunnels       two sites, with their agents and devices
haproxy       the HAProxy recipe
tools         programs, waiting and scratch folders

The runner removes a script's files and ends its processes.
"""

from bugs.case import ROOT, Faults, bug, stage
from bugs.rig.client import Client, Key, Reply, ids, rekey
from bugs.rig.devices import Answer, Devices
from bugs.rig.launch import bundle, deploy, up, up_from
from bugs.rig.load import Background, misses, rekeys_on_schedule, tally
from bugs.rig.net import LINKS, Net
from bugs.rig.shapes import Link, Shape, diamond, links, pair, paths, ring, sites, small
from bugs.rig.tools import (
    KEYBRAID,
    keybraid,
    must,
    now,
    paced,
    run,
    scratch,
    wait_for,
    within,
)

__all__ = [
    "KEYBRAID", "LINKS", "ROOT", "Answer", "Background", "Client", "Devices", "Faults", "Key", "Link", "Net", "Reply",
    "Shape", "bug", "bundle", "deploy", "diamond", "ids", "keybraid", "links", "misses", "must", "now", "paced", "pair",
    "paths", "rekey", "rekeys_on_schedule", "ring", "run", "scratch", "sites", "small", "stage", "tally", "up", "up_from",
    "wait_for", "within",
]  # fmt: skip
