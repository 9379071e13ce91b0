// Checks what Go's runtime needs from a kernel. It is built static, so nothing goes through libc.
package main

import (
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

func check(ok bool, what string) {
	if !ok {
		panic(what)
	}
	fmt.Println(what)
}

// The runtime's handler aborts unless it finds itself on the thread's signal stack,
// and it turns a fault into a panic by editing the saved context.
func faultsOnManyThreads() {
	var done sync.WaitGroup
	var recovered atomic.Int32
	for range 8 {
		done.Go(func() {
			runtime.LockOSThread()
			defer func() {
				if _, isFault := recover().(runtime.Error); isFault {
					recovered.Add(1)
				}
			}()
			time.Sleep(time.Millisecond)
			var nowhere *int
			*nowhere = 1
		})
	}
	done.Wait()
	check(recovered.Load() == 8, "faults become panics on every thread")
}

// With one CPU, the sleeper runs only if the runtime's signal preempts the loop.
func aLoopWithNoCalls() {
	var stop atomic.Bool
	go func() {
		for range 3 {
			time.Sleep(time.Millisecond)
			runtime.GC()
		}
		stop.Store(true)
	}()
	count, triple, half := 0, 0, 0.0
	for !stop.Load() {
		count, triple, half = count+1, triple+3, half+0.5
	}
	check(triple == 3*count && half*2 == float64(count), "a preempted loop keeps its registers")
}

func signalsReachAChannel() {
	received := make(chan os.Signal, 1)
	signal.Notify(received, syscall.SIGUSR1)
	syscall.Kill(os.Getpid(), syscall.SIGUSR1)
	check(<-received == syscall.SIGUSR1, "signals reach a channel")
}

func aLongSleep() {
	before := time.Now()
	time.Sleep(30 * time.Minute)
	var raw syscall.Timespec
	first := time.Now()
	syscall.RawSyscall(syscall.SYS_CLOCK_GETTIME, 0, uintptr(unsafe.Pointer(&raw)), 0)
	last := time.Now()
	check(first.Sub(before) >= 30*time.Minute && first.Sub(before) < 31*time.Minute, "a long sleep keeps its length")
	check(first.UnixNano() <= raw.Nano() && raw.Nano() <= last.UnixNano(), "the vDSO and the raw call agree")
}

func main() {
	check(runtime.NumCPU() == 1, "there is one CPU")
	faultsOnManyThreads()
	aLoopWithNoCalls()
	signalsReachAChannel()
	aLongSleep()
}
