// Work that allocates and never ends, so only a time-out gets past it.
package main

import (
	"context"
	"fmt"
	"sort"
	"time"
)

func main() {
	rounds := 0
	go func() {
		for dice := uint32(1); ; {
			numbers := make([]uint32, 200000)
			for nth := range numbers {
				dice = dice*1664525 + 1013904223
				numbers[nth] = dice
			}
			sort.Slice(numbers, func(one, other int) bool { rounds++; return numbers[one] < numbers[other] })
		}
	}()
	for look := 0; look < 5; look++ {
		limit, cancel := context.WithTimeout(context.Background(), 30*time.Millisecond)
		<-limit.Done()
		cancel()
		fmt.Println(rounds)
	}
}
