package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/kaldmark-port/tallyport/internal/localcluster"
)

const deployDirectory = "../../deploy"

var (
	// seriesSelector includes a metric's label matchers, unless they have a regular expression.
	seriesSelector = regexp.MustCompile(`\b(tallyport_\w+|up)\b(\{[^}~]*\})?`)
	legendLabel    = regexp.MustCompile(`\{\{(\w+)\}\}`)
)

// listMonitoringQueries maps each query of the dashboard, and each series of the alerts, to the text that shows its labels.
func listMonitoringQueries(t *testing.T) map[string]string {
	var dashboard struct {
		Panels []struct {
			Targets []struct{ Expr, LegendFormat string }
		}
	}
	var alerts struct {
		Groups []struct{ Rules []struct{ Expr string } }
	}
	require.NoError(t, json.Unmarshal(readFile(t, deployDirectory, "grafana-dashboard.json"), &dashboard))
	require.NoError(t, yaml.Unmarshal(readFile(t, deployDirectory, "alerts.yml"), &alerts))
	require.NotEmpty(t, dashboard.Panels)
	require.NotEmpty(t, alerts.Groups)
	queries := map[string]string{}
	for _, group := range alerts.Groups {
		for _, rule := range group.Rules {
			for _, selector := range seriesSelector.FindAllString(rule.Expr, -1) {
				queries[selector] = ""
			}
		}
	}
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries[strings.ReplaceAll(target.Expr, "$__rate_interval", "1m")] += target.LegendFormat
		}
	}
	return queries
}

// startPrometheus scrapes the metrics port of each pod as the job with its name, and returns the address of its API.
func startPrometheus(ctx context.Context, t *testing.T, pods map[string]*pod) string {
	reservation, err := localcluster.ReservePorts(1)
	require.NoError(t, err)
	t.Cleanup(reservation.Release)
	directory, configuration := t.TempDir(), "global: {scrape_interval: 1s}\nscrape_configs:\n"
	for name, scraped := range pods {
		job := scraped.findObject("StatefulSet", name).Spec.Template.Metadata.Labels["app.kubernetes.io/name"]
		configuration += fmt.Sprintf("  - {job_name: %s, static_configs: [{targets: [%q]}]}\n", job, scraped.findPortAddress(scraped.container, "metrics"))
	}
	require.NoError(t, os.WriteFile(filepath.Join(directory, "prometheus.yml"), []byte(configuration), 0o644))
	startBackground(ctx, t, directory, "prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data", "--web.listen-address="+reservation.Addresses[0])
	return reservation.Addresses[0]
}

// checkQuery requires a result that has each label of legend.
func checkQuery(address, query, legend string) error {
	response, err := http.PostForm("http://"+address+"/api/v1/query", url.Values{"query": {query}})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	var answer struct {
		Error string
		Data  struct {
			Result []struct{ Metric map[string]string }
		}
	}
	if err := json.NewDecoder(response.Body).Decode(&answer); err != nil {
		return err
	} else if len(answer.Data.Result) == 0 {
		return fmt.Errorf("%s has no result; the error is %q", query, answer.Error)
	}
	for _, match := range legendLabel.FindAllStringSubmatch(legend, -1) {
		if answer.Data.Result[0].Metric[match[1]] == "" {
			return fmt.Errorf("the result of %s lacks the label %s", query, match[1])
		}
	}
	return nil
}

func requireMonitoringQueriesHaveData(ctx context.Context, t *testing.T, pods map[string]*pod) {
	address := startPrometheus(ctx, t, pods)
	for query, legend := range listMonitoringQueries(t) {
		waitUntil(ctx, t, func() error { return checkQuery(address, query, legend) })
	}
}
