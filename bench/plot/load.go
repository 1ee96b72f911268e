package main

import (
	"cmp"
	"errors"
	"image/color"
	"path/filepath"
	"slices"
	"strings"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
)

// loadFigure draws p99 against the offered load, with a panel for each site and a line for each
// folder in dir.
func loadFigure(dir string) (figure, error) {
	var names []string
	runs := map[string][]result{}
	paths, err := filepath.Glob(filepath.Join(dir, "*", "*.json"))
	if err != nil || len(paths) == 0 {
		return figure{}, errors.New("it holds no LINE/*.json")
	}
	for _, path := range paths {
		r, err := readResult(path)
		if err != nil {
			return figure{}, errors.Join(errors.New(path), err)
		} else if r.Plan.Rate <= 0 {
			return figure{}, errors.New(path + " is of a storm, which has no offered load")
		}
		name := filepath.Base(filepath.Dir(path))
		names, runs[name] = append(names, name), append(runs[name], r)
	}
	names = slices.Compact(names)

	var panels []*plot.Plot
	for site, title := range sites {
		// The library reserves room for this label near the right end of a logarithmic axis, so it is short.
		p := newPanel(title, "total a second", "p99 wait in ms")
		p.Legend.Left, p.Legend.XOffs, p.Legend.YOffs = false, -32, -14
		for i, name := range names {
			line := addRuns(p, runs[name], site, palette[i%len(palette)])
			if site == 0 {
				p.Legend.Add(strings.ReplaceAll(name, "_", " "), line)
			}
		}
		p.X.Min, p.X.Max = p.X.Min/1.4, p.X.Max*1.4
		p.X.Scale, p.X.Tick.Marker = plot.LogScale{}, plot.TickerFunc(logTicks)
		limit, floor := addLevel(p, gateTime, dashed), addLevel(p, runs[names[0]][0].Sites[site].Floor, dotted)
		scaleToWaits(&p.Y)
		if site == 1 {
			p.Legend.Add("not held", mark(nil, grey, false))
			p.Legend.Add("a gate's limit", limit)
			p.Legend.Add("floor", floor)
		}
		panels = append(panels, p)
	}
	return figure{filepath.Base(dir), 13 * vg.Inch, 4.2 * vg.Inch, [][]*plot.Plot{panels}}, nil
}

// addRuns marks every run, and joins the medians of those with the same load.
func addRuns(p *plot.Plot, runs []result, site int, c color.Color) *plotter.Line {
	heights := map[float64][]float64{}
	for _, r := range runs {
		point := plotter.XY{X: r.Plan.Rate, Y: waitHeight(r.Sites[site].Requests.P99)}
		p.Add(mark(plotter.XYs{point}, c, r.Held))
		heights[point.X] = append(heights[point.X], point.Y)
	}
	var medians plotter.XYs
	for rate, all := range heights {
		slices.Sort(all)
		medians = append(medians, plotter.XY{X: rate, Y: all[len(all)/2]})
	}
	slices.SortFunc(medians, func(a, b plotter.XY) int { return cmp.Compare(a.X, b.X) })
	return addLine(p, medians, c, nil)
}

func mark(points plotter.XYs, c color.Color, held bool) *plotter.Scatter {
	style := draw.GlyphStyle{Color: c, Radius: 2.5, Shape: draw.CircleGlyph{}}
	if !held {
		style.Radius, style.Shape = 3.5, draw.RingGlyph{}
	}
	return &plotter.Scatter{XYs: points, GlyphStyle: style}
}
