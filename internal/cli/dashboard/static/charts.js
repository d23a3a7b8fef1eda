// Shows the value of the epoch that a pointer, a touch or the arrow keys select.

/**
 * The selected epoch by chart title. A chart without an entry follows the newest epoch.
 * @type {Map<string | null, string | undefined>}
 */
const selectedEpochs = new Map();

/** @param {Element} plot */
function listColumns(plot) {
  return [...plot.querySelectorAll("g")];
}

/** @param {Element} plot */
function getSelectedIndex(plot) {
  const columns = listColumns(plot);
  const index = columns.findIndex((column) => column.dataset.epoch === selectedEpochs.get(plot.ariaLabel));
  return index < 0 ? columns.length - 1 : index;
}

/**
 * @param {Element} plot
 * @param {number} requestedIndex Limited to the plot's columns.
 */
function selectColumn(plot, requestedIndex) {
  const columns = listColumns(plot);
  const index = Math.min(Math.max(requestedIndex, 0), columns.length - 1);
  const { epoch, value = "" } = columns[index]?.dataset ?? {};
  selectedEpochs.set(plot.ariaLabel, index === columns.length - 1 ? undefined : epoch);
  plot.querySelector(".selected")?.removeAttribute("class");
  columns[index]?.classList.add("selected");
  plot.ariaValueNow = String(index + 1);
  plot.ariaValueText = `Epoch ${epoch}: ${value}`;
  plot.parentElement?.querySelector("small")?.replaceChildren(`Epoch ${epoch}`);
  plot.parentElement?.querySelector("strong")?.replaceChildren(value);
}

/** @param {Event} event */
function findPlot(event) {
  return event.target instanceof Element ? event.target.closest(".plot") : null;
}

/** @param {PointerEvent} event */
function selectByPointer(event) {
  const plot = findPlot(event);
  if (plot) {
    selectColumn(plot, listColumns(plot).findLastIndex((column) => (column.querySelector("rect")?.getBoundingClientRect().left ?? 0) <= event.clientX));
  }
}

/** @type {Record<string, number>} */
const stepsByKey = { ArrowLeft: -1, ArrowDown: -1, ArrowRight: 1, ArrowUp: 1, PageDown: -10, PageUp: 10, Home: -Infinity, End: Infinity };

/** @param {KeyboardEvent} event */
function selectByKey(event) {
  const plot = findPlot(event);
  const step = stepsByKey[event.key];
  if (plot && step && !event.altKey && !event.metaKey) {
    event.preventDefault();
    selectColumn(plot, getSelectedIndex(plot) + step);
  }
}

/** @param {Document} page */
export function applyChartSelections(page) {
  for (const plot of page.querySelectorAll(".plot")) {
    selectColumn(plot, getSelectedIndex(plot));
  }
}

export function listenToCharts() {
  document.addEventListener("pointerdown", selectByPointer);
  document.addEventListener("pointermove", selectByPointer);
  document.addEventListener("keydown", selectByKey);
}
