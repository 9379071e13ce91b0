// Package guest helps a driver that runs in a Lockstep member: faults, commands in other members, and histories.
//
// It needs only the standard library. Faults and commands need guest_faults = true in the episode.
package guest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
)

const folder = "/run/lockstep/"

// ErrUnreachable means that a command's end is not known: its member is unknown, is off or has lost power.
var ErrUnreachable = errors.New("the member is out of reach")

// Branch returns the name of the branch that this copy runs. It is empty until the fork.
func Branch() (string, error) {
	name, err := os.ReadFile(folder + "branch")
	return strings.TrimSpace(string(name)), err
}

// Fault asks for a fault, with the keys of a [[fault]] on one line, and returns once it is in force.
// The line is formatted as by fmt.Sprintf:
//
//	guest.Fault("kill = %q, lose_unsynced = true", leader)
func Fault(format string, arguments ...any) error {
	line := fmt.Sprintf(format, arguments...)
	if err := write("fault", []byte(line+"\n")); err != nil {
		return fmt.Errorf("the fault `%s` was refused; a notice in the report says why: %w", line, err)
	}
	return nil
}

// Command prepares a command in another member, which it reaches whatever the network's faults.
func Command(ctx context.Context, member string, words ...string) *exec.Cmd {
	return exec.CommandContext(ctx, folder+"exec", append([]string{member}, words...)...)
}

// Exec runs a command in another member, and returns its standard output.
// The error wraps ErrUnreachable, or an *exec.ExitError if the command itself failed.
func Exec(ctx context.Context, member string, words ...string) (string, error) {
	var complaint bytes.Buffer
	command := Command(ctx, member, words...)
	command.Stderr = &complaint
	output, err := command.Output()
	if err == nil {
		return string(output), nil
	}
	if command.ProcessState.ExitCode() == 255 && strings.Contains(complaint.String(), folder+"exec: ") {
		err = ErrUnreachable
	}
	return string(output), fmt.Errorf("%s in %s: %w: %s", strings.Join(words, " "), member, err, bytes.TrimSpace(complaint.Bytes()))
}

// write hands over a line in one call, so that the lines of goroutines do not mix.
func write(name string, line []byte) error {
	file, err := os.OpenFile(folder+name, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(line)
	return errors.Join(err, file.Close())
}
