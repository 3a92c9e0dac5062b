package main

import (
	"cmp"
	"math"
	"slices"
)

// Most tests wait for part of their time and work in bursts. So a job books the share of a core that it
// uses on average, and may burst on a few cores, which it shares with other jobs. Shares are in hundredths.
// journal/one-queue.md has the measurements.
const (
	wholeCore  = 100
	leastWidth = 8 // cores that a job may use

	// A job that used over a core has clusters, which take more when they can, and fall behind for good when they cannot.
	clustersHeadroom = 1.4

	// A busy machine makes a test look as if it waited. So one that does real work books at least usualShare.
	usualShare, realWorkSeconds = 80, 2
	leastShare                  = 25
)

// booking returns the share that a job books, and over how many cores that is spread.
func (t timing) booking(cores int) (share, width int) {
	share = max(int(wholeCore*t.processorSeconds/max(t.seconds, 0.1)), leastShare)
	if share > wholeCore {
		share = int(float64(share) * clustersHeadroom)
	} else if t.processorSeconds >= realWorkSeconds {
		share = max(share, usualShare)
	}
	width = max(int(math.Ceil(2*float64(share)/wholeCore)), leastWidth)
	return min(share, cores*wholeCore), min(width, cores)
}

// schedule calls run for each job, in order, as soon as its share is free, and gives it the cores that are
// least booked. It returns when all have ended.
func schedule(jobs []*job, cores []int, run func(j *job, cores []int)) {
	type booking struct {
		share int
		cores []int
	}
	free, booked, ended := len(cores)*wholeCore, map[int]float64{}, make(chan booking)
	book := func(b booking, sign int) {
		free -= sign * b.share
		for _, core := range b.cores {
			booked[core] += float64(sign*b.share) / float64(len(b.cores))
		}
	}
	leastBookedFirst := func(a, b int) int { return cmp.Compare(booked[a], booked[b]) }
	for _, j := range inOrder(jobs) {
		share, width := j.expected.booking(len(cores))
		for free < share {
			book(<-ended, -1)
		}
		b := booking{share, slices.SortedStableFunc(slices.Values(cores), leastBookedFirst)[:width]}
		book(b, +1)
		go func() {
			run(j, b.cores)
			ended <- b
		}()
	}
	for free < len(cores)*wholeCore {
		book(<-ended, -1)
	}
}

// quickSeconds bounds most tests, although together they take only minutes.
const quickSeconds = 10

// inOrder puts the quick jobs first, so that most failures show early, and then the rest from the longest down.
func inOrder(jobs []*job) []*job {
	urgency := func(j *job) float64 {
		if j.expected.seconds < quickSeconds {
			return math.Inf(1)
		}
		return j.expected.seconds
	}
	return slices.SortedStableFunc(slices.Values(jobs), func(a, b *job) int { return cmp.Compare(urgency(b), urgency(a)) })
}
