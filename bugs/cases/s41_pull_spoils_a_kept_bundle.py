"""When `pull` keeps this directory's own `replace`, the new bundle must still start."""

from bugs.rig import Faults, bug, deploy, sites


@bug("S41", "open", "node.key: No such file", seconds=15)
def after_a_lost_race(control: bool) -> Faults:
    """In the control the other operator changes nothing."""
    with deploy(sites()) as net:
        other = net.second_directory()
        net.must("--offline", "replace", "west")
        if not control:
            net.must("cap", "bob", 9000, dir=other)
        net.admin("pull")
        net.install("west")
        if not net["west"].comes_up():
            yield net["west"].last_words()
