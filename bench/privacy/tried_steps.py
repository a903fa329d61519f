import sys
from bench.privacy import reader as R, linking
from bench.privacy.linking import Piece
from hivewise.model import publishing as P, cells, holdback
most=int(sys.argv[1]); orig=P.Model._cell_with; zone={}
def cw(self,context,trips):
    cell=self.cells.get(context,cells.EMPTY)
    if zone and cell.history:
        size=3+int((most-2)*holdback.secret_share(self.secret,b"step",zone[context>>R.SLOT_BITS],cell.evidence.day))
        if cell.waiting+len(trips)<size: return cells.still_waiting(cell,trips)
    return orig(self,context,trips)
P.Model._cell_with=cw
cities=[]
for seed in range(51,55):
    zone.clear(); town=R.Town(6,seed); pieces=list(town.sweep().values()); zone.update(town.city.zone_of)
    later,_=R.working_days(town,pieces,20); cities.append((pieces,{"figures":[]}|later))
print(most); R.report(cities)
