"""Submits jobs that end in each of the ways in which Slurm can end one."""

import subprocess

from lockstep_guest import fault, say, wait_for


def run(*command: str) -> str:
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout.strip()


def submit(script: str, *flags: str) -> str:
    return run("sbatch", "--parsable", "--output=/dev/null", *flags, "--wrap", script)


def show(job: str, field: str) -> str:
    return run("squeue", "--noheader", "--states=all", f"--job={job}", f"--Format={field}")


def await_state(job: str, state: str, within: float = 60) -> None:
    wait_for(f"job {job} to be {state}", lambda: show(job, "State") == state, within=within, every=5)


def await_idle_nodes() -> None:
    def are_idle() -> bool:
        return run("sinfo", "--noheader", "--format=%D %T") == "3 idle"

    wait_for("three idle nodes", are_idle, within=300, every=5, ignoring=subprocess.CalledProcessError)


await_idle_nodes()
groups = run("srun", "--nodes=3", "cat", "/proc/self/cgroup").splitlines()
assert len(groups) == 3 and all("/job_1/step_0/" in group for group in groups), groups

await_state(submit("dd if=/dev/zero of=/dev/null bs=128M count=1"), "OUT_OF_MEMORY")

# Only its control group still ties the first `sleep` to the job.
slow = submit("(setsid sleep 9999 &); sleep 9999", "--time=2", "--nodelist=node0")
await_state(slow, "TIMEOUT", within=240)
assert "sleep" not in run("srun", "--nodelist=node0", "sh", "-c", "cat /proc/[0-9]*/comm")

unlucky = submit("sleep 120")
await_state(unlucky, "RUNNING")
lost = show(unlucky, "NodeList")
fault(kill=lost)
await_state(unlucky, "COMPLETED", within=900)
assert show(unlucky, "NodeList") != lost and show(unlucky, "RestartCnt") == "1"
fault(restart=lost)
await_idle_nodes()
say(f"{lost} is back")
