"""Pods fail their liveness probes once. Each must then say in its `lastState` how its first container ended."""

import json
import subprocess
import sys
import time

from lockstep_guest import say

PODS = 20
CONTAINER = {
    "name": "main",
    "image": "lockstep.local/shell:1",
    "volumeMounts": [{"name": "state", "mountPath": "/state"}],
    "command": ["sh", "-c", "cd /state; [ -e started ] && touch healthy; touch started; exec httpd -f"],
    "livenessProbe": {"httpGet": {"path": "/healthy", "port": 80}},
}
SPEC = {"terminationGracePeriodSeconds": 1, "volumes": [{"name": "state", "emptyDir": {}}], "containers": [CONTAINER]}

for index in range(PODS):
    made = {"apiVersion": "v1", "kind": "Pod", "metadata": {"name": f"pod{index}"}, "spec": SPEC}
    subprocess.run(["kubectl", "create", "--filename", "-"], input=json.dumps(made), text=True, check=True)
    time.sleep(3)
time.sleep(100)
for pod in json.loads(subprocess.check_output(["kubectl", "get", "pods", "--output", "json"]))["items"]:
    (status,) = pod["status"]["containerStatuses"]
    if status["restartCount"] and not status["lastState"]:
        sys.exit(f"{pod['metadata']['name']} has restarted, and has no lastState")
say("each pod has its lastState")
