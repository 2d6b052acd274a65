//! What a node and its callers add to the standard, so that calls find the machine that serves, and spare a busy one.

/// Put before a call's path, it asks a machine to serve the call only in place of a silent partner. It is no header,
/// because a server that did not know the header would serve every such call.
pub const IF_PARTNER_SILENT: &str = "/if-partner-silent";
/// A reply's header: this machine is not the active one.
pub const PASSED_ON: &str = "keybraid-passed-on";
/// A reply's header: the partner has just come back, and can shake hands with all callers in this many milliseconds.
pub const DIAL_PARTNER_WITHIN_MS: &str = "keybraid-dial-partner-within-ms";
/// A refusal's header: this pair should ask for no new keys for about this many milliseconds.
pub const PAUSE_MS: &str = "keybraid-pause-ms";
