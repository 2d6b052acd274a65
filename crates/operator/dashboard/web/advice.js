// What each alarm, state and reason for a refusal means, and what to do about it.

/** A reason, as the end of "… is going without: ". @type {Record<string, string>} */
const REASONS = {
  shortage: "short of key",
  quota: "at its quota",
  rate_limit: "over its rate cap",
  peer_unreachable: "far end down",
  catching_up: "node catching up",
  overloaded: "node overloaded",
  source_down: "source down",
  destination_down: "far end down",
};

/** @param {string} word */
export const reason = (word) => REASONS[word] ?? word;

/** Commands are in backticks. @type {Record<string, string>} */
export const ADVICE = {
  unreachable:
    "Start what has stopped, or mend the network to it. For a dead machine, run `keybraid admin replace NODE`.",
  "catching-up": "It has started, and waits for its witnesses. If this lasts, bring them back.",
  "no-key": "The link yields no key. Both ends' logs say which device fails. If none does, check the fibre.",
  eavesdropping:
    "A device reports a high error rate. Treat it as a security incident, and inspect the fibre.",
  divergence: "The two ends get different bits, which are dropped unused. Check both devices.",
  "bad-frame":
    "A message failed authentication. Renew and revoke the certificates of the nodes involved, and examine their machines.",
  "peer-down":
    "Its neighbours do not hear it. Mend the network between them. Their logs name a bad certificate.",
  "single-path": "Keys take one path, since no second has key. Repair the other path.",
  shortage:
    "More key is asked for than the links can carry. Repair or add links, or cut demand. `keybraid plan --dir` names the best upgrade.",
  quota: "A slave has left too many keys uncollected. Bring it back, or revoke it, which erases them.",
  "rolled-back":
    "It started from an old or empty disk. Unless it was just replaced, find who restored the disk, and destroy the copy.",
  "no-witnesses":
    "Too few witnesses answer, so reserves go unused. Bring them back, or run `keybraid admin replace-witnesses NODE`.",
  "frozen-key":
    "Nodes cannot tell their disks from restored copies, so stored key goes unused. If any disk was restored, or you are unsure, run `keybraid admin thaw --discard`. If none was, run `keybraid admin thaw`.",
  "config-conflict": "Two changes raced. Run `keybraid admin pull`.",
  "config-behind":
    "It lacks a signed change. If this lasts, run `keybraid admin sync`, which names the cause.",
  "certificate-expiring": "Run `keybraid admin renew`. For a CA, move to the next one.",
  "second-copy":
    "Two processes have run as one machine, and the earlier has stopped serving. Stop one for good.",
  "no-cover":
    "The node would stop if its active machine failed now. Bring back its other machine, or its witnesses.",
  "no-active":
    "It waits for its partner or for a vote, and refuses every call. Start them, or if the partner has stopped for good, run `keybraid admin take-over MACHINE`.",
};
