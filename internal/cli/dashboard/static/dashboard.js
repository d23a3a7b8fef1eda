// Every page is complete without these modules. They are served as written; tsconfig.json checks their types.
import { applyChartSelections, listenToCharts } from "./charts.js";
import { startRefreshing } from "./refresh.js";
import { applyTableOrders, listenToTables } from "./tables.js";

/**
 * Adds what only the browser knows to a page that the server rendered.
 * @param {Document} page
 */
function applyBrowserState(page) {
  applyChartSelections(page);
  applyTableOrders(page);
  for (const origin of page.querySelectorAll(".origin")) {
    origin.textContent = location.origin.replaceAll("'", "%27"); // It is inside a shell's single quotes.
  }
}

applyBrowserState(document);
listenToCharts();
listenToTables();
startRefreshing(applyBrowserState);
