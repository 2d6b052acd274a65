# W786: a retry gets a second key after `move`, after a minute across a gateway, or after `evacuate --stopped`

**Known issue.** A retry gets a second key after `move`, after a minute across a gateway, or after `evacuate --stopped`.

**Found by** a model reading the journal against the code.
