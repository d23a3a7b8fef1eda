// Sorts each table whose headers are not links to a sorted list on the server, unless it has only a subset of its list.

/**
 * The selected order by the table's key.
 * @type {Map<string, {columnIndex: number, isDescending: boolean}>}
 */
const orders = new Map();
const collator = new Intl.Collator("en", { numeric: true });

/** @param {Element} element A table, or a part of one. */
function getTableKey(element) {
  const section = element.closest("section");
  return section?.id || (section?.querySelector("h2")?.textContent ?? "");
}

/**
 * A cell whose text does not sort, such as a duration, has a data-value.
 * @param {HTMLTableRowElement} row
 * @param {number} columnIndex
 */
function getSortValue(row, columnIndex) {
  const cell = row.cells[columnIndex];
  return (cell?.dataset.value ?? cell?.textContent ?? "").replaceAll(",", "").trim();
}

/** @param {HTMLTableElement} table */
function sortTable(table) {
  const order = orders.get(getTableKey(table));
  for (const header of table.querySelectorAll("th")) {
    if (!header.firstElementChild) {
      header.replaceChildren(Object.assign(document.createElement("button"), { textContent: header.textContent, title: "Sort the rows shown" }));
    }
    header.ariaSort = header.cellIndex !== order?.columnIndex ? null : order.isDescending ? "descending" : "ascending";
  }
  const body = table.tBodies[0];
  if (order && body) {
    const sign = order.isDescending ? -1 : 1;
    body.replaceChildren(...[...body.rows].sort((a, b) => sign * collator.compare(getSortValue(a, order.columnIndex), getSortValue(b, order.columnIndex))));
  }
}

/** @param {Document} page */
export function applyTableOrders(page) {
  for (const table of page.querySelectorAll("table")) {
    if (!table.querySelector("th a") && !table.closest("section")?.querySelector(".subset")) {
      sortTable(table);
    }
  }
}

export function listenToTables() {
  document.addEventListener("click", ({ target }) => {
    const header = target instanceof HTMLButtonElement && target.closest("th");
    if (header) {
      const isDescending = header.ariaSort ? header.ariaSort === "ascending" : header.classList.contains("number");
      orders.set(getTableKey(header), { columnIndex: header.cellIndex, isDescending });
      applyTableOrders(document);
    }
  });
}
