# L48: a restarted standby paired with a refused copy and overwrote the lone machine

**Found by** a model testing the changes of role and the witnesses.

**How it showed.** A copy of a covered site's first machine was started, and got no role. The standby was stopped, the original acknowledged a key alone, and the standby started again.
It became active with the copy as its follower, and displaced the original. Once the copy had gone, the original followed and was overwritten, and the slave got 400.

**Cause.** Peers stop a copy only once it runs the node ([L10](L10.md)). One that waited went on offering, and two waiting machines agree with no vote.

**Fix.** A waiting process asks its partner and its voters, who challenge the process of that machine that they deal with. If one with a role answers, the asker stops for good.
The answer names one spell of waiting, so it comes from another process that is alive: a restart is never taken for a copy, and no two processes stop each other.
A new process makes and takes no offer for 150 ms after it reaches its partner, so it cannot pair up before the answers come.

A machine also writes to its partner on the connection where that one last spoke. The newest may be a stopped copy's, which kept the two from agreeing.

**What failed.** Stopping a process after its partner had spurned it for 2 s. A copy that started while the standby was down was never spurned, and a timer could hit the wrong process.

**Cost.** A restarted machine joins its partner 150 ms later. A copy now stays stopped until it is restarted, where it used to step in once the original had gone.
An original that answers nobody for those 150 ms can still lose, which is [L15](L15.md).

**Test.** In `copies`: `a_copy_does_not_pair_with_a_restarted_standby_behind_the_back_of_the_machine_that_serves` and `a_refused_copy_does_not_keep_the_two_machines_from_agreeing`.
The fault search now requires one of two copies to stop within a calm second. It restarts only a newcomer that lost, or an original that had no role or met another fault before the contest was decided.
