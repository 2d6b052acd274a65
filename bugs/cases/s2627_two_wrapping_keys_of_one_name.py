"""S2627: two machines that share a token run the manual's `storage-key --wrap` at once, with its one label."""

import subprocess
import time

from bugs.rig import (
    KEYBRAID,
    Faults,
    bug,
    deploy,
    keybraid,
    must,
    run,
    small,
    stage,
    wait_for,
)
from bugs.rig.hsm import Hsm

# SoftHSM2, where making a key takes a while if $SLOW is set. The file that it names shows such a call.
MODULE = r"""
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
typedef unsigned long word;
static struct list { unsigned char version[2]; word (*at[68])(); } *real, own;
static word generate_key(word session, void *how, void *attributes, word count, void *key) {
    if (getenv("SLOW")) fclose(fopen(getenv("SLOW"), "w")), sleep(4);
    return real->at[58](session, how, attributes, count, key);
}
word C_GetFunctionList(struct list **list) {
    ((word (*)())dlsym(dlopen("/usr/lib/softhsm/libsofthsm2.so", RTLD_NOW), "C_GetFunctionList"))(&real);
    own = *real, own.at[58] = generate_key, *list = &own;
    return 0;
}
"""


@bug("S2627", "fixed", seconds=20, programs=["softhsm2-util"])
def wrapped_at_once(control: bool) -> Faults:
    """The delay only fixes the order. In the control, east begins once west has ended."""
    hsm = Hsm()
    (hsm.folder / "slow.c").write_text(MODULE)
    must(run("cc", "-shared", "-fPIC", hsm.folder / "slow.c", "-o", hsm.folder / "module.so"))
    with deploy(small()) as net:
        keys = net.caller("alice").issue("bob")
        wrap, begun = ("--wrap", hsm.uri("storage")), hsm.folder / "begun"
        west = net.spawn("wrap", KEYBRAID, "storage-key", "--config", net["west"].config, *wrap, SLOW=str(begun))
        wait_for("west's call to the token", begun.exists, 10)
        if control:
            west.wait(30)
        done = keybraid("storage-key", "--config", net["east"].config, *wrap)
        try:
            west.wait(30)
        except subprocess.TimeoutExpired:
            stage(False, "west's command did not end")
        time.sleep(1)

        net.stop("east")
        net.start("east")
        if not net["east"].comes_up():
            yield f"east's change exited with {done.returncode}, and now it cannot start: {net['east'].last_words()[-90:]}"
        elif (outcome := net.caller("bob").collect("alice", keys)) != "ok":
            yield f"Bob gets {outcome}"
