"""The disruption budget, under Kubernetes' own controllers. The script stands in for the scheduler and the kubelets."""

import time

from bugs.rig import (
    KEYBRAID,
    Faults,
    Net,
    bug,
    must,
    run,
    small,
    stage,
    wait_for,
    within,
)
from bugs.rig.kubernetes import PROGRAMS, Cluster


@bug("S2730", "fixed", seconds=40, root=True, programs=PROGRAMS)
def before_the_first_is_made_again(control: bool) -> Faults:
    """A quota delays the new pod. The control has an integer `minAvailable` in the budget."""
    with Net() as net:
        net.file.write_text(small().text())
        must(run(KEYBRAID, "bundle", net.file, "--dir", net.dir, "--standbys", "--kubernetes", "keys"))
        if control:
            budget = net.dir / "kubernetes/keys.yaml"
            budget.write_text(budget.read_text().replace("maxUnavailable: 1", "minAvailable: 5"))
        cluster = Cluster(net)
        cluster.kubectl("apply", "--server-side", "--force-conflicts", "-k", net.dir)
        wait_for("the pods", lambda: len(cluster.pods()) == 7)
        for pod in cluster.pods():
            cluster.start(pod)
        wait_for("the first eviction", lambda: cluster.evicts("west-0"))
        time.sleep(1)
        stage(not cluster.evicts("west-standby-0"), "the partner stays while the first pod is stopping")

        full = {"hard": {"pods": "6"}, "used": {"pods": "6"}}
        quotas = "/api/v1/namespaces/keys/resourcequotas"
        cluster.ask("POST", quotas, {"metadata": {"name": "full"}, "spec": {"hard": full["hard"]}})
        cluster.ask("PATCH", f"{quotas}/full/status", {"status": full})
        time.sleep(1)
        cluster.has_stopped("west-0")
        time.sleep(2)
        stage("west-0" not in cluster.pods(), "the new pod is delayed")
        if within(3, lambda: cluster.evicts("west-standby-0")):
            yield "west's standby was evicted while west had no pod"
