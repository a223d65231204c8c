package peak

import (
	"context"
	"errors"
)

// roundTrips cannot see which keeper takes a file. A third go to each, so the quickest third are those of etcd's leader.
func (s *stage) roundTrips(ctx context.Context) error {
	const size, putters = 1000, 32
	gateway, err := s.newOperator(ctx, 1)
	if err != nil {
		return err
	}
	var warming, lone, puts calls
	repeat(ctx, 1, s.For/3, func(int) { warming.time(ctx, gateway.Store, s.newFile(size)) })
	repeat(ctx, 1, s.For, func(int) { lone.time(ctx, gateway.Store, s.newFile(size)) })
	s.printf("a store of 1 kB: %d ms at etcd's leader (bar 400), %d ms elsewhere (bar 520); %v",
		lone.served.Percentile(100.0/6).Milliseconds(), lone.served.Percentile(200.0/3).Milliseconds(), &lone)

	bucket, err := s.newBucket(ctx)
	if err != nil {
		return err
	}
	took := repeat(ctx, putters, s.For, func(int) { puts.time(ctx, bucket.put, s.newFile(size)) })
	s.printf("S3 PUTs from %d writers: %.0f a second (bar 40); %v", putters, float64(puts.served.Len())/took.Seconds(), &puts)
	return errors.Join(warming.err(), lone.err(), puts.err())
}
