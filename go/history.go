package guest

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"reflect"
	"sync/atomic"
)

// ErrNotDone says that an operation certainly took no effect. Return an error that wraps it.
// Any other error leaves the outcome unknown.
var ErrNotDone = errors.New("not done")

// Settings say what a history is checked against. Only Model is required.
type Settings struct {
	// Model is one such as "register", "list-append", "set" or "queue".
	Model string `json:"model"`
	// Level is one such as "snapshot-isolation".
	Level string `json:"level,omitempty"`
	// RecoversWithin is the number of seconds after the last fault within which a write must succeed.
	RecoversWithin float64 `json:"recovers_within,omitempty"`
	// SettlesWithin is the number of seconds for which the last read of a queue, a log or an eventually consistent
	// set may lag. It is 30 by default.
	SettlesWithin *float64 `json:"settles_within,omitempty"`
	// Total is what a bank's accounts add up to.
	Total *int64 `json:"total,omitempty"`
}

// A History records operations as they happen. All that have one name are one, in any process or member.
//
// A line that cannot be recorded would leave a gap that can look like an anomaly or hide one, so its methods panic then.
type History struct {
	name string
}

// A Client does one operation at a time, so give each goroutine its own.
type Client struct {
	history *History
	name    string
	node    string
}

// An Operation is one of the model's. Only a register's and a log's have a Key, which may be any string or []byte.
//
// Value is recorded with encoding/json. Do panics on one that this would alter: a string that is not UTF-8, or a struct
// with an unexported field that is set. Give binary values as []byte, both where they are written and where they are read.
type Operation struct {
	F     string `json:"f"`
	Key   any    `json:"key,omitempty"`
	Value any    `json:"value"`
}

type line struct {
	History string `json:"lockstep_history"`
	Type    string `json:"type"`
	Process string `json:"process,omitempty"`
	Node    string `json:"node,omitempty"`
	Error   string `json:"error,omitempty"`
	*Operation
	*Settings
}

var clients atomic.Int64

// Containers of one member have the same process ids.
var program = func() string {
	var tag [3]byte
	if _, err := rand.Read(tag[:]); err != nil {
		panic(err)
	}
	return fmt.Sprintf("%x.%d", tag, os.Getpid())
}()

// Open begins a history, or joins the one that has this name.
func Open(name string, settings Settings) *History {
	history := &History{name}
	history.record(line{Type: "open", Settings: &settings})
	return history
}

// Client returns a new client, which talks to a node.
func (h *History) Client(node string) *Client {
	return &Client{h, fmt.Sprintf("%s-%d", program, clients.Add(1)), node}
}

// Check has Lockstep check the operations so far, as it also does when the member's command exits with 0.
// An anomaly fails the episode.
func (h *History) Check() {
	h.record(line{Type: "check"})
}

// Do records an operation that a function performs, and returns what that returns: what it read, a transaction's
// steps with their reads, whether a "cas" replaced the value, or the offset that a "send" got.
func (c *Client) Do(operation Operation, perform func() (any, error)) (any, error) {
	operation.Key = keyText(operation.Key)
	record := func(kind, problem string) {
		c.history.record(line{Type: kind, Process: c.name, Node: c.node, Error: problem, Operation: &operation})
	}
	record("invoke", "")
	result, err := perform()
	switch {
	case errors.Is(err, ErrNotDone):
		record("fail", err.Error())
	case err != nil:
		record("info", err.Error())
	default:
		operation.complete(result)
		record("ok", "")
	}
	return result, err
}

func (o *Operation) complete(result any) {
	switch o.F {
	case "cas":
		if !result.(bool) {
			o.F = "refused-cas"
		}
	case "send":
		o.Value = []any{result, o.Value}
	case "read-all":
		o.Value = withKeyTexts(result)
	case "read", "txn", "dequeue", "drain", "poll":
		o.Value = result
	}
}

func (h *History) record(fields line) {
	fields.History = h.name
	text, err := json.Marshal(fields)
	if err == nil && fields.Operation != nil {
		err = survives(reflect.ValueOf(*fields.Operation))
	}
	if err == nil {
		err = write("assertions", append(text, '\n'))
	}
	if err != nil {
		panic(fmt.Errorf("cannot record in %s: %w", h.name, err))
	}
}
