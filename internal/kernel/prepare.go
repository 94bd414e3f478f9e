package kernel

import (
	"context"
	"maps"
	"net/url"
	"slices"
	"strings"

	"github.com/kaldmark-port/tallyport/internal/kernel/coldchain"
	"github.com/kaldmark-port/tallyport/internal/kernel/damage"
	"github.com/kaldmark-port/tallyport/internal/kernel/plate"
	"github.com/kaldmark-port/tallyport/internal/kernel/raster"
	"github.com/kaldmark-port/tallyport/internal/kernel/work"
)

// preparedRun is a run whose cost is known and whose input is not yet decoded.
type preparedRun struct {
	requiredUnits int64
	run           func(context.Context, *work.Meter) (any, error)
}

func (p preparedRun) computeCostMs() int64 {
	return max(MinCostMs, (p.requiredUnits+work.UnitsPerMs-1)/work.UnitsPerMs)
}

// preparer validates parameters and inspects input. Its errors are rejections.
type preparer func(input []byte, parameters string) (preparedRun, error)

var preparers = map[string]preparer{
	DamageCheck: newImagePreparer(damage.CountRequiredUnits, damage.Run),
	PlateRead:   newImagePreparer(plate.CountRequiredUnits, plate.Run),
	ColdChain:   prepareColdChain,
}

func newImagePreparer[Result any](
	countRequiredUnits func(raster.Header) int64,
	run func(context.Context, *work.Meter, raster.Header, []byte) (Result, error),
) preparer {
	return func(input []byte, parameters string) (preparedRun, error) {
		if parameters != "" {
			return preparedRun{}, work.Rejectf(work.CodeInvalidParameters,
				"this kernel takes no parameters; got %s", work.QuoteExcerpt(parameters))
		}
		header, err := raster.Inspect(input)
		if err != nil {
			return preparedRun{}, err
		}
		return preparedRun{
			requiredUnits: countRequiredUnits(header),
			run:           func(ctx context.Context, meter *work.Meter) (any, error) { return run(ctx, meter, header, input) },
		}, nil
	}
}

func prepareColdChain(input []byte, parameters string) (preparedRun, error) {
	values, err := parseParameters(parameters, coldchain.ParameterNames)
	if err != nil {
		return preparedRun{}, err
	}
	options, err := coldchain.ParseOptions(values)
	if err != nil {
		return preparedRun{}, err
	}
	return preparedRun{
		requiredUnits: coldchain.CountRequiredUnits(input),
		run: func(ctx context.Context, meter *work.Meter) (any, error) {
			return coldchain.Run(ctx, meter, options, input)
		},
	}, nil
}

// parseParameters parses URL query text in which each of names occurs at most once.
func parseParameters(parameters string, names []string) (url.Values, error) {
	if len(parameters) > MaxParameterBytes {
		return nil, work.Rejectf(work.CodeInvalidParameters,
			"parameters have %d bytes; the limit is %d", len(parameters), MaxParameterBytes)
	}
	values, err := url.ParseQuery(parameters)
	if err != nil {
		return nil, work.Rejectf(work.CodeInvalidParameters,
			"parameters %s are not URL query text", work.QuoteExcerpt(parameters))
	}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		if !slices.Contains(names, name) {
			return nil, work.Rejectf(work.CodeInvalidParameters,
				"unknown parameter %s; expected one of %s", work.QuoteExcerpt(name), strings.Join(names, ", "))
		}
		if len(values[name]) > 1 {
			return nil, work.Rejectf(work.CodeInvalidParameters, "parameter %s is set more than once", name)
		}
	}
	return values, nil
}
