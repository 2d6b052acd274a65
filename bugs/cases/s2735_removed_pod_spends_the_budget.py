"""A removed standby, and the disruption budget under Kubernetes' own controllers.
The script stands in for the scheduler and the kubelets."""

import time

from bugs.rig import (
    KEYBRAID,
    Faults,
    Net,
    bug,
    must,
    run,
    small,
    wait_for,
    within,
)
from bugs.rig.kubernetes import PROGRAMS, Cluster


@bug("S2735", "fixed", seconds=40, root=True, programs=PROGRAMS)
def after_remove_standby(control: bool) -> Faults:
    """The control deletes the StatefulSet and its pod by hand."""
    with Net() as net:
        net.file.write_text(small().text())
        must(run(KEYBRAID, "bundle", net.file, "--dir", net.dir, "--standbys", "--kubernetes", "keys"))
        cluster = Cluster(net)
        cluster.kubectl("apply", "--server-side", "--force-conflicts", "-k", net.dir)
        wait_for("the pods", lambda: len(cluster.pods()) == 7)
        for pod in cluster.pods():
            cluster.start(pod)
        wait_for("the budget", lambda: cluster.evicts("north-0", is_trial=True))

        net.must("--offline", "remove-standby", "east", "--force")
        # A removed machine's process ends, and ends again at each start.
        cluster.start("east-standby-0", is_ready=False)
        cluster.kubectl("apply", "--server-side", "--force-conflicts", "-k", net.dir)
        if control:
            cluster.kubectl("delete", "statefulset", "east-standby", "--namespace", "keys")
        time.sleep(2)
        # It is made again only if its StatefulSet still wants it.
        cluster.has_stopped("east-standby-0")
        time.sleep(2)
        if not within(10, lambda: any(cluster.evicts(pod, is_trial=True) for pod in ("north-0", "west-0", "east-0"))):
            yield f"no pod can be evicted, with these left: {cluster.pods()}"
