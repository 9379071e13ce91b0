// An ordinary Go test, which runs beside the cluster. KUBECONFIG is set there, for kubectl or for client-go.
package e2e

import (
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
)

func run(t *testing.T, command ...string) string {
	t.Helper()
	process := exec.Command(command[0], command[1:]...)
	process.Stderr = os.Stderr
	output, err := process.Output()
	if err != nil {
		t.Fatalf("%v: %v", command, err)
	}
	return strings.TrimSpace(string(output))
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !holds(); time.Sleep(2 * time.Second) {
		if time.Now().After(deadline) {
			t.Fatalf("%s: not within 2 minutes", what)
		}
	}
}

func status(t *testing.T, field string) string {
	return run(t, "kubectl", "get", "pod/shop", "--output=jsonpath={.status."+field+"}")
}

func answers(t *testing.T) bool {
	client := http.Client{Timeout: time.Second}
	response, err := client.Head("http://" + status(t, "podIP"))
	return err == nil && response.StatusCode == http.StatusOK
}

func TestShop(t *testing.T) {
	run(t, "kubectl", "run", "shop", "--labels=app=shop", "--image=registry.example/acme/shop:dev")
	eventually(t, "it answers", func() bool { return answers(t) })

	t.Run("is started again after a crash", func(t *testing.T) {
		run(t, "/lockstep/hit-pods", "app=shop", "KILL")
		eventually(t, "it is back", func() bool { return status(t, "containerStatuses[0].restartCount") == "1" && answers(t) })
	})
	for fault, undoing := range map[string]string{"isolate": "rejoin", "STOP": "CONT", "freeze": "thaw"} {
		t.Run("outlasts "+fault, func(t *testing.T) {
			run(t, "/lockstep/hit-pods", "app=shop", fault)
			if answers(t) {
				t.Error("it still answers")
			}
			run(t, "/lockstep/hit-pods", "app=shop", undoing)
			eventually(t, "it answers", func() bool { return answers(t) })
		})
	}
}

func TestAFaultThatFindsNoPodFails(t *testing.T) {
	if exec.Command("/lockstep/hit-pods", "app=absent", "KILL").Run() == nil {
		t.Error("it succeeded")
	}
}
